// Usage: node check.mjs ioredis|node-redis ENDPOINT_JSON. fixture_test.go runs it.
import assert from "node:assert/strict";
import fs from "node:fs";
import net from "node:net";
import { Cluster, Redis } from "ioredis";
import { createClient, createCluster } from "redis";

const { address, caFile, username, password, isCluster, prefix } = JSON.parse(process.argv[3]);
const [host, port] = [address.split(":")[0], Number(address.split(":")[1])];
const ca = caFile ? fs.readFileSync(caFile) : undefined;
const ignoreError = () => {}; // The calls that fail report the error too.

async function connectIORedis(readsReplicas) {
  const options = {
    username, password, tls: ca && { ca },
    commandTimeout: 5000, maxRetriesPerRequest: 0, autoResendUnfulfilledCommands: false,
  };
  const client = isCluster
    ? new Cluster([{ host, port }], {
      redisOptions: options, retryDelayOnFailover: 0, lazyConnect: true, scaleReads: readsReplicas ? "all" : "master",
    })
    : new Redis({ host, port, ...options, lazyConnect: true });
  await client.on("error", ignoreError).connect();
  if (isCluster) assert.equal(client.nodes("master").length, 3);
  return {
    client,
    readValues: (keys) => client.mget(keys),
    sendCommand: (name, ...rest) => client.call(name, ...rest),
    incrementInTransaction: async (key) => (await client.multi().incr(key).exec())[0][1],
  };
}

async function connectNodeRedis(readsReplicas) {
  const options = { username, password, socket: { tls: Boolean(ca), ca }, disableOfflineQueue: true };
  const url = `${ca ? "rediss" : "redis"}://${address}`;
  const client = isCluster
    ? createCluster({ rootNodes: [{ url }], defaults: options, useReplicas: readsReplicas })
    : createClient({ url, ...options });
  await client.on("error", ignoreError).connect();
  return {
    client,
    readValues: (keys) => client.mGet(keys),
    sendCommand: (...command) => (isCluster ? client.sendCommand(command[1], false, command) : client.sendCommand(command)),
    incrementInTransaction: async (key) => (await client.multi().incr(key).exec())[0],
  };
}

// dropAfterIncrement closes the next connection that sends an INCR, in place of delivering the reply.
function dropAfterIncrement() {
  const write = net.Socket.prototype.write;
  net.Socket.prototype.write = function (data, ...rest) {
    if (/\r\nincr\r\n/i.test(data)) {
      net.Socket.prototype.write = write;
      this.emit = function (event, ...values) {
        return event === "data" ? this.destroy() : net.Socket.prototype.emit.call(this, event, ...values);
      };
    }
    return write.call(this, data, ...rest);
  };
}

const connect = { ioredis: connectIORedis, "node-redis": connectNodeRedis }[process.argv[2]];
const [reader, writer] = [await connect(true), await connect(false)];
const [freeze, spent] = [`{${prefix}}:freeze`, `{${prefix}}:spent`];
assert.equal(await writer.client.set(freeze, "no"), "OK");
assert.equal(await writer.sendCommand("SET", freeze, "yes", "IFEQ", "no"), "OK");
assert.deepEqual(await writer.sendCommand("INCREX", spent, "BYINT", "70", "UBOUND", "100"), [70, 70]);
assert.deepEqual(await reader.readValues([freeze, spent, `{${prefix}}:absent`]), ["yes", "70", null]);

const values = Array.from({ length: 100 }, (_, index) => String(index));
await Promise.all(values.map((value) => writer.client.set(prefix + value, value)));
assert.deepEqual(await Promise.all(values.map((value) => reader.client.get(prefix + value))), values);
assert.equal(await writer.incrementInTransaction(spent), 71);

dropAfterIncrement();
await assert.rejects(writer.client.incr(spent), "INCR was resent after a connection loss");
assert.equal(await reader.client.get(spent), "72");
process.exit(0);
