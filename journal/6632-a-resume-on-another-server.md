# A resume on another server

This was found by an independent test of the clients and connectors, run by a model. Its test is in `tests/formats/test_inspect_carried_on.py`.

**How it showed.** A run of Inspect's provider for OpenAI was killed, and resumed with another `OPENAI_BASE_URL`. One server failed every question and the other passed it, and the job was final at 0.67. The same change in `model_base_url` raises `Conflict`. Another `VLLM_BASE_URL`, or another `port` for vLLM, was accepted too.

**Cause.** The fingerprint has the log's `model_base_url`, which is empty for an address from the environment. `telling` drops `port` as operational.

**Fix.** The run's `addresses` has each `port`, and every variable of the environment that ends in `_BASE_URL`. A list by provider would miss a team's own providers.
