# A proxy that refused `Upgrade` kept the SDK out

Found by an independent test of the clients, run by a model (`clients-proxy-refuses-upgrade`). The client said that it was no clippool node.

**Cause.** Only a node's own refusal led to plain HTTP.

**Fix.** The client asks once more, without that header.

**Test.** `test_a_proxy_that_refuses_upgrades_gets_plain_http` in `tests/client/test_outages.py`.
