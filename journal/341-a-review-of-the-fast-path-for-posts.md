# A review of the fast path for posts

`server/posts.py` reads a subset of HTTP by hand. We sent 56 kinds of request to a local cluster twice: on a connection that the fast path held,
and on one that aiohttp held. They were split, pipelined, chunked, compressed, oversize, stalled and half closed, or had `Expect`, two lengths,
odd heads and odd bodies. We compared statuses, error codes and whether the connection stayed open.

| Difference | |
|---|---|
| `Proxy-Connection: close` was ignored | Now left to aiohttp |
| 150 short header lines, or `Sec-WebSocket-Key1`: aiohttp refuses, and the fast path serves | Left. The body's length is not in doubt |

A revoked token stops working on an open connection, and now has a test. The time-outs of 30 and 75 s were read, and not waited for.

## The real fault was beside it

An error in a protocol's callback stops the reducer, since it may have touched state that votes. aiohttp 3.13.3, our lowest version, lets a
`ValueError` escape its parser for the target `http://[`. So one request with no token stopped a reducer. Version 3.14.5 answers 400, which is why
the comparison did not show it until we ran it on the lowest version.

| Option | |
|---|---|
| Raise the lowest version | Mends this error, and not the next |
| Spare every protocol's errors | A bug in the intake of reports would go on voting |
| **Catch what escapes aiohttp's `data_received`, and close that connection** | Chosen. It only parses |

The poller also stayed marked as reading if a protocol raised an error that the reducer spares, and would then never have read again. We found no
input that does so. It now treats an error as a transport does.
