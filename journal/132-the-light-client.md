# A light client, and proxies

## Problem

A worker's image had to install the whole server: 233 MB, from a Linux-only wheel. The SDK also spoke only its own
stream, which starts with an HTTP upgrade. nginx's plain `proxy_pass` drops that header, so no call got through. With
upstream keepalive the upgrade got through in my runs, but the node had switched protocols without being asked.

## Packaging

| Option | Verdict |
|---|---|
| Move the server's dependencies to an extra | The usual way, but `pip install .` must still give everything, and an extra cannot subtract. |
| `clippool` depends on `clippool-client` | No shared files, but an install from a checkout or from Git would look for the client on an index. |
| A second `pyproject.toml` over the same source | Chosen. An environment takes one or the other, and a test holds their bounds equal. |

Measured with `du` over an empty environment: 102 MB, against 221 MB for everything. numpy is 73 of the 102. It stays,
because `pool`, `report`, `verify` and `compare` are the verbs that a laptop wants. Every dependency has a wheel for
an Arm Mac; nothing was run on one.

Installing the lowest allowed versions found more than the known protobuf fault. typer 0.15 installs today's click
and then fails on `--help`, and aetcd's generated code needs a later grpcio than it declares.

## Proxies

| Option | Verdict |
|---|---|
| Tell people to pass the upgrade on | Still the cheapest at run time, and still works. But a team often does not own its proxy. |
| Fall back to the JSON API | Packed rows hold a job's key and not its id, so they cannot be written as JSON. |
| Send the stream's messages as single requests | Chosen. It needs one route, and the retry logic above it is unchanged. |

The requests use h11, which is small and pure Python, and it also replaced the hand-written reading of the upgrade's
answer. aiohttp would have brought compiled wheels back.

Behind one URL a ping says nothing about the node that holds a request, so silence there is a plain time-out: 8 s,
doubling for that request. A paused node behind nginx therefore costs seconds, where a direct client loses 0.1 s.

Testing the SDK alone missed a fault: `clippool worker` looked the node's name up itself, to find its own address,
which fails where only the proxy has DNS. I found it by reading the worker, and it now looks up the proxy.
