// Usage: node check.mjs ioredis|node-redis|node-redis-4 ENDPOINT_JSON commands|defaults|burst|scan|rounds|writes. fixture_test.go runs it.
import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import net from "node:net";
import readline from "node:readline";
import { Cluster, Command, Redis } from "ioredis";
import nodeRedis from "redis";
import nodeRedis4 from "redis4"; // Version 4 converts cursors to numbers.

const { addresses, caFile, username, password, isCluster, prefix, readTimeoutSeconds, allowsDuplicates } = JSON.parse(process.argv[3]);
const seeds = addresses.map((address) => ({ host: address.split(":")[0], port: Number(address.split(":")[1]) }));
const ca = caFile ? fs.readFileSync(caFile) : undefined;
const ignoreError = () => {}; // The calls that fail report the error too.

async function connectIORedis(isReader) {
  const options = {
    username, password, tls: ca && { ca },
    maxRetriesPerRequest: 0, autoResendUnfulfilledCommands: false,
    ...(isReader ? { commandTimeout: 1000 * readTimeoutSeconds } : { connectTimeout: 5000, socketTimeout: 5000, connectionName: "no-resends" }),
  };
  const refreshAfterMoved = (error) => void (error.message.startsWith("MOVED") && client.refreshSlotsCache());
  const client = isCluster
    ? new Cluster(seeds, {
      ...(isReader
        ? { redisOptions: options, slotsRefreshInterval: 1000 }
        : { redisOptions: { ...options, reconnectOnError: refreshAfterMoved }, maxRedirections: 0, clusterNodeRetryStrategy: () => 100 }),
      retryDelayOnFailover: 0, dnsLookup: (name, callback) => callback(null, name), lazyConnect: true, scaleReads: isReader ? "all" : "master",
    })
    : new Redis({ ...seeds[0], ...options, lazyConnect: true });
  if (isCluster && !isReader) client.on("node error", () => client.refreshSlotsCache());
  await client.on("error", ignoreError).connect();
  if (isCluster) assert.equal(client.nodes("master").length, new Set(client.slots.map(([name]) => name)).size);
  return {
    client,
    nodes: isCluster ? client.nodes("master") : [client],
    countNodes: () => client.nodes("master").length,
    scanNode: (node) => node.scanStream(),
    countKeys: (node) => node.dbsize(),
    readValues: (keys) => client.mget(keys),
    sendCommand: (name, key, ...rest) => {
      const command = new Command(name, [key, ...rest], { replyEncoding: "utf8" });
      command.getSlot = () => new Command("get", [key]).getSlot();
      return client.sendCommand(command);
    },
    incrementInTransaction: async (key) => (await client.multi().incr(key).exec())[0][1],
    incrementInPipeline: async (key) => {
      for (const [error] of await client.pipeline().incr(key).get(key).exec()) if (error) throw error;
    },
  };
}

async function connectNodeRedis({ createClient, createCluster }, isReader) {
  const options = {
    username, password, disableOfflineQueue: true, pingInterval: 300,
    socket: { tls: Boolean(ca), ca, socketTimeout: isReader ? 1000 * readTimeoutSeconds : 5000, reconnectStrategy: 100 },
  };
  const rootNodes = addresses.map((address) => ({ url: `${ca ? "rediss" : "redis"}://${address}` }));
  const client = isCluster
    ? createCluster({ rootNodes, defaults: options, topologyRefreshOnReconnectionAttemptStrategy: 100, useReplicas: isReader })
    : createClient({ ...rootNodes[0], ...options });
  await client.on("error", ignoreError).connect();
  return {
    client,
    nodes: isCluster ? await Promise.all(client.masters.map((master) => client.nodeClient(master))) : [client],
    countNodes: () => client.masters.length,
    scanNode: (node) => node.scanIterator(),
    countKeys: (node) => node.dbSize(),
    readValues: (keys) => client.mGet(keys),
    sendCommand: (...command) => (isCluster ? client.sendCommand(command[1], false, command) : client.sendCommand(command)),
    incrementInTransaction: async (key) => (await client.multi().incr(key).exec())[0],
    incrementInPipeline: (key) => client.multi().incr(key).get(key).execAsPipeline(),
  };
}

// interceptIncrementReply passes the next connection that sends an INCR to handleReply, in place of delivering the reply.
// It delivers the replies to earlier PINGs, which do not wait for the INCR's commit.
function interceptIncrementReply(handleReply) {
  const write = net.Socket.prototype.write;
  net.Socket.prototype.write = function (data, ...rest) {
    if (/\r\nincr\r\n/i.test(data)) {
      net.Socket.prototype.write = write;
      const emit = net.Socket.prototype.emit.bind(this);
      this.emit = function (event, ...values) {
        if (event !== "data") return emit(event, ...values);
        const [pongs] = /^(\+PONG\r\n)*/.exec(values[0]);
        if (pongs) emit(event, Buffer.from(pongs));
        if (pongs.length === values[0].length) return true;
        delete this.emit;
        return handleReply(this);
      };
    }
    return write.call(this, data, ...rest);
  };
}

const connect = {
  ioredis: connectIORedis,
  "node-redis": (isReader) => connectNodeRedis(nodeRedis, isReader),
  "node-redis-4": (isReader) => connectNodeRedis(nodeRedis4, isReader),
}[process.argv[2]];

async function checkCommands() {
  const [reader, writer] = [await connect(true), await connect(false)];
  assert.equal(reader.nodes.length, isCluster ? 3 : 1);
  const [freeze, spent] = [`{${prefix}}:freeze`, `{${prefix}}:spent`];
  assert.equal(await writer.client.set(freeze, "no"), "OK");
  assert.equal(await writer.sendCommand("SET", freeze, "yes", "IFEQ", "no"), "OK");
  assert.deepEqual(await writer.sendCommand("INCREX", spent, "BYINT", "70", "UBOUND", "100"), [70, 70]);
  assert.deepEqual(await reader.readValues([freeze, spent, `{${prefix}}:absent`]), ["yes", "70", null]);

  for (let index = 0; index < 10; index++) {
    await Promise.all(["no", "yes"].map((value) => writer.sendCommand("ONCE", `{${prefix}}:${index}:${value}`, "60", "SET", freeze, value)));
    assert.equal(await reader.client.get(freeze), "yes");
  }

  for (const key of [`${prefix}:script:0`, `${prefix}:script:1`]) {
    const keyArguments = process.argv[2] === "ioredis" ? [1, key] : [{ keys: [key] }];
    assert.equal(await writer.client.eval("return redis.call('INCR', KEYS[1])", ...keyArguments), 1);
  }

  if (process.argv[2] === "node-redis") await checkUnsplitDeletion(writer.client, [`${prefix}:first`, `${prefix}:second`]);

  const values = Array.from({ length: 100 }, (_, index) => String(index));
  await Promise.all(values.map((value) => writer.client.set(prefix + value, value)));
  assert.deepEqual(await Promise.all(values.map((value) => reader.client.get(prefix + value))), values);
  assert.equal(await writer.incrementInTransaction(spent), 71);

  interceptIncrementReply((socket) => socket.destroy());
  if (!isCluster) writer.client.ping().catch(ignoreError); // The periodic PING can also be in progress.
  await assert.rejects(writer.client.incr(spent), "INCR was resent after a connection loss");
  assert.equal(await reader.client.get(spent), "72");

  const [pipelineWriter, refusedWriter] = [await connect(false), await connect(false)];
  await Promise.all([pipelineWriter.client.get(spent), refusedWriter.client.get(spent)]); // This completes the handshakes.
  interceptIncrementReply((socket) => socket.destroy());
  await assert.rejects(pipelineWriter.incrementInPipeline(spent), "a pipeline was resent after a connection loss");
  assert.equal(await reader.client.get(spent), "73");

  // The application may send a later write of the key before the library's resend.
  interceptIncrementReply((socket) => socket.emit("data", Buffer.from("-TRYAGAIN injected\r\n")));
  await assert.rejects(refusedWriter.client.incr(spent), /TRYAGAIN/, "INCR was resent after a refusal");
  if (process.argv[2] === "ioredis" && !isCluster) await checkWatchConnection(reader.client, spent);
}

async function checkDefaultIORedis(key) {
  const options = { username, password, tls: ca && { ca } };
  const client = (isCluster ? new Cluster(seeds, { redisOptions: options }) : new Redis({ ...seeds[0], ...options })).on("error", ignoreError);
  interceptIncrementReply((socket) => socket.destroy());
  await assert.rejects(client.incr(key), /connectionName: "no-resends"/); // It is queued before the connection exists.
  interceptIncrementReply((socket) => socket.destroy());
  assert.equal(await client.call("ONCE", `${key}:id`, "60", "INCR", key), 1);
  await assert.rejects(client.multi().incr(key).exec(), /no-resends/);
}

async function checkDefaultNodeRedis(key) {
  const options = { username, password, socket: { tls: Boolean(ca), ca } };
  const url = `${ca ? "rediss" : "redis"}://${addresses[0]}`;
  const client = isCluster ? nodeRedis.createCluster({ rootNodes: [{ url }], defaults: options }) : nodeRedis.createClient({ url, ...options });
  await client.on("error", ignoreError).connect();
  interceptIncrementReply((socket) => socket.destroy());
  await assert.rejects(client.incr(key), /Socket closed/);
}

async function checkDefaults() {
  await { ioredis: checkDefaultIORedis, "node-redis": checkDefaultNodeRedis }[process.argv[2]](`{${prefix}}`);
  assert.equal(await (await connect(false)).client.get(`{${prefix}}`), "1");
}

async function checkUnsplitDeletion(client, keys) {
  for (const key of keys) await client.set(key, "1");
  await assert.rejects(client.multi().del([...keys, "k".repeat(5000)]).execAsPipeline(), /key size/);
  assert.deepEqual(await client.multi().del(keys).execAsPipeline(), [2], "a part of a refused DEL has taken effect");
}

async function checkWatchConnection(client, key) {
  const watcher = client.duplicate({ retryStrategy: null }).on("error", ignoreError);
  await watcher.watch(key);
  await once(watcher.stream.destroy(), "close");
  await assert.rejects(watcher.multi().incr(key).exec(), "EXEC ran on a new connection, without its WATCH");
}

async function checkBurst() {
  const [reader, writer, frozenKeys] = [await connect(true), await connect(false), []];
  await Promise.allSettled(Array.from({ length: 4000 }, (_, index) => prefix + index).flatMap((key) => [
    writer.client.set(key, "unfrozen".padEnd(2048)), writer.client.set(key, "frozen".padEnd(2048)).then(() => frozenKeys.push(key)),
  ]));
  assert.notEqual(frozenKeys.length, 0);
  for (const key of frozenKeys) assert.equal((await reader.client.get(key)).trim(), "frozen");
}

async function checkScan() {
  const { nodes, scanNode, countKeys } = await connect(false);
  const expected = Array.from({ length: 300 }, (_, index) => `key:${index}`);
  let [keys, totalCount] = [[], 0];
  for (const node of nodes) {
    for await (const page of scanNode(node)) keys = keys.concat(page);
    totalCount += await countKeys(node);
  }
  assert.deepEqual((allowsDuplicates ? [...new Set(keys)] : keys).sort(), expected.sort());
  assert.equal(totalCount, expected.length);
}

async function runRounds() {
  const [reader, writer] = [await connect(true), await connect(false)];
  let storedValue;
  const runRound = async (value, ...keys) => {
    for (const key of keys) {
      if (value !== storedValue) await writer.client.set(key, value);
      // The ioredis reader polls the slot map and follows MOVED, as a writer with earlier settings does.
      if (value !== storedValue && process.argv[2] === "ioredis") await reader.client.set(`${key}:redirected`, value);
      assert.equal(await reader.client.get(key), value);
    }
    storedValue = value;
    return `${reader.countNodes()} ${writer.countNodes()}`;
  };
  for await (const line of readline.createInterface({ input: process.stdin })) {
    console.log(await runRound(...line.split(" ")).catch((error) => {
      if (error instanceof assert.AssertionError) throw error;
      return JSON.stringify(String(error));
    }));
  }
}

async function runWrites() {
  const { client } = await connect(false);
  for await (const line of readline.createInterface({ input: process.stdin })) {
    const [value, ...keys] = line.split(" ");
    const results = await Promise.allSettled(keys.map((key) => client.set(key, value)));
    console.log(results.filter(({ status }) => status === "rejected").length);
  }
}

await { commands: checkCommands, defaults: checkDefaults, burst: checkBurst, scan: checkScan, rounds: runRounds, writes: runWrites }[process.argv[4]]();
process.exit(0);
