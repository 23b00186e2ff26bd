"""Usage: python check.py ENDPOINT_JSON commands|defaults|burst|scan|rounds|writes. fixture_test.go runs it."""
import asyncio
import contextlib
import json
import socket
import sys
from concurrent.futures import ThreadPoolExecutor

import redis
import redis.asyncio
from redis.backoff import NoBackoff

endpoint = json.loads(sys.argv[1])
prefix = endpoint["prefix"]
if sys.argv[2] != "defaults":
    redis.cluster.ClusterPipeline.ERRORS_ALLOW_RETRY = (redis.exceptions.MovedError,)


def get_access_options():
    options = dict(username=endpoint["username"] or None, password=endpoint["password"] or None)
    if endpoint["caFile"]:
        options.update(ssl=True, ssl_ca_certs=endpoint["caFile"])
    return options


def connect_client(is_reader, module=redis):
    options = dict(
        get_access_options(), decode_responses=True, client_name=None if is_reader else "no-resends",
        socket_connect_timeout=1, socket_timeout=endpoint["readTimeoutSeconds"] if is_reader else 5,
        retry=module.retry.Retry(NoBackoff(), 3 if is_reader else 0),
    )
    nodes = [redis.cluster.ClusterNode(host, int(port)) for host, port in (address.split(":") for address in endpoint["addresses"])]
    if endpoint["isCluster"]:
        return redis.RedisCluster(startup_nodes=nodes, dynamic_startup_nodes=False, reinitialize_steps=1, **options)
    return module.Redis(host=nodes[0].host, port=nodes[0].port, **options)


def drop_next_reply():
    read_response = redis.connection.AbstractConnection.read_response

    def fail_after_reading(connection, *arguments, **options):
        redis.connection.AbstractConnection.read_response = read_response
        read_response(connection, *arguments, **options)
        connection.disconnect()
        raise redis.ConnectionError("the test dropped the reply")

    redis.connection.AbstractConnection.read_response = fail_after_reading


def check_unsplit_deletion(keys):
    options = {"target_nodes": writer.get_node_from_key(keys[0])} if endpoint["isCluster"] else {}
    for key in keys:
        writer.set(key, 1)
    with contextlib.suppress(redis.ResponseError):
        writer.execute_command("DEL", *keys, "k" * 5000, **options)
    assert writer.execute_command("DEL", *keys, **options) == 2, "a part of a refused DEL has taken effect"


def check_watch_connection(key):
    with writer.pipeline() as transaction:
        transaction.watch(key)
        writer.set(key, "frozen")  # The pool gives it another connection.
        transaction.connection._sock.shutdown(socket.SHUT_RDWR)
        transaction.multi()
        with contextlib.suppress(redis.WatchError):
            transaction.set(key, "active").execute()
    assert reader.get(key) == "frozen", "EXEC ran on a new connection, without its WATCH"


async def check_asyncio_watch_connection(key):
    async with connect_client(is_reader=False, module=redis.asyncio) as client:
        for loses_connection in (False, True):
            async with client.pipeline() as transaction:
                await transaction.watch(key)
                await client.set(key, "frozen")
                if loses_connection:
                    transaction.connection._writer.transport.abort()
                    await asyncio.sleep(0.1)  # The event loop handles the loss.
                transaction.multi()
                with contextlib.suppress(redis.WatchError):
                    await transaction.set(key, "active").execute()
            assert await client.get(key) == "frozen", f"EXEC ran without its WATCH, with {loses_connection=}"


def check_scripts():
    increment, read_sha = writer.register_script("return redis.call('INCR', KEYS[1])"), reader.script_load("return redis.call('GET', KEYS[1])")
    for key in (f"{prefix}:script:{index}" for index in range(4)):
        assert increment(keys=[key]) == 1
        assert reader.evalsha_ro(read_sha, 1, key) == "1"
    with writer.lock(f"{prefix}:lock", timeout=60) as lock:
        assert lock.extend(60)
    assert not lock.locked()


def check_commands():
    if not endpoint["isCluster"]:
        check_watch_connection(f"{prefix}:watched")
        asyncio.run(check_asyncio_watch_connection(f"{prefix}:watched"))
    check_unsplit_deletion([f"{prefix}:first", f"{prefix}:second"])
    freeze, spent = f"{{{prefix}}}:freeze", f"{{{prefix}}}:spent"
    assert writer.set(freeze, "no")
    assert writer.set(freeze, "yes", ifeq="no")
    for _ in range(2):
        assert writer.execute_command("ONCE", f"{{{prefix}}}:purchase", 60, "INCREX", spent, "BYINT", 70, "UBOUND", 100) == [70, 70]
    assert reader.mget(freeze, spent, f"{{{prefix}}}:absent") == ["yes", "70", None]
    check_scripts()
    pipeline = writer.pipeline(transaction=False)
    for index in range(100):
        pipeline.set(f"{prefix}{index}", index).get(f"{prefix}{index}")
    assert pipeline.execute()[1::2] == [str(index) for index in range(100)]
    assert writer.pipeline(transaction=True).incr(spent).execute() == [71]

    for increment in (lambda: writer.incr(spent), lambda: writer.pipeline(transaction=False).incr(spent).execute()):
        previous_count = int(writer.get(spent))  # The next reply is then not that of a handshake.
        drop_next_reply()
        try:
            increment()
        except redis.ConnectionError:
            assert int(reader.get(spent)) == previous_count + 1
        else:
            raise AssertionError("INCR was resent after a connection loss")

    if not endpoint["isCluster"]:
        with writer.pipeline() as transaction:
            transaction.watch(spent)
            transaction.multi()
            drop_next_reply()
            try:
                transaction.incr(spent).execute()
            except redis.WatchError as error:
                assert error.__context__ is not None, "a lost reply of EXEC looks like a conflict"
            else:
                raise AssertionError("EXEC was resent after a connection loss")


def check_defaults():
    (host, port), key = endpoint["addresses"][0].split(":"), f"{{{prefix}}}"
    client = (redis.RedisCluster if endpoint["isCluster"] else redis.Redis)(host, int(port), **get_access_options())
    assert client.get(key) is None  # The next reply is then not that of a handshake.
    drop_next_reply()
    for increment in (
        lambda: client.incr(key),
        lambda: client.pipeline(transaction=False).incr(key).execute(),
        lambda: client.pipeline(transaction=True).incr(key).execute(),
    ):
        try:
            increment()
        except redis.ResponseError as error:
            assert 'client_name="no-resends"' in str(error), error
        else:
            raise AssertionError("INCR outside ONCE was accepted")
    assert client.get(key) is None
    drop_next_reply()
    assert client.execute_command("ONCE", f"{key}:id", 60, "INCR", key) == 1
    assert reader.get(key) == "1"


def check_burst():
    pipeline, keys = writer.pipeline(transaction=False), [f"{prefix}{index}" for index in range(4000)]
    for key in keys:
        pipeline.set(key, "unfrozen".ljust(2048)).set(key, "frozen".ljust(2048))
    frozen_keys = [key for key, reply in zip(keys, pipeline.execute(raise_on_error=False)[1::2]) if reply is True]
    assert {reader.get(key).strip() for key in frozen_keys} == {"frozen"}


def check_scan():
    expected = sorted(f"key:{index}" for index in range(300))
    assert sorted(set(reader.scan_iter()) if endpoint["allowsDuplicates"] else reader.scan_iter()) == expected
    assert (reader.dbsize(target_nodes=reader.PRIMARIES) if endpoint["isCluster"] else reader.dbsize()) == len(expected)


def run_rounds():
    stored_value = None
    for line in sys.stdin:
        value, *keys = line.split()
        try:
            for key in keys:
                if value != stored_value:
                    writer.set(key, value)
                assert reader.get(key) == value
            stored_value = value
            print(len(reader.get_primaries()), len(writer.get_primaries()), flush=True)
        except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
            print(repr(error), flush=True)


def run_writes():
    for line in sys.stdin:
        value, *keys = line.split()
        with ThreadPoolExecutor(len(keys) + 1) as executor:
            results = [executor.submit(writer.set, key, value) for key in keys]
        print(sum(result.exception() is not None for result in results), flush=True)


reader, writer = connect_client(is_reader=True), connect_client(is_reader=False)
{"commands": check_commands, "defaults": check_defaults, "burst": check_burst, "scan": check_scan, "rounds": run_rounds, "writes": run_writes}[sys.argv[2]]()
