# Other providers' 401 scored zero

Found by an independent test of the connectors, run by a model: `clients-provider-401-scores-zero`.

**How it showed.** Anthropic's, Google's or Mistral's client was refused its key. With `score_on_error=0`, the job was final at 0.

**Cause.** Entry 4151 matched only OpenAI's wording.

**Fix.** An error that came through Inspect's call of a model, and begins with the status 401, is the worker's. So are the codes by which Inspect knows a refused key at Bedrock and Grok.
Inspect hands on only the error's text, so its status code cannot be read. The script passes with the three real clients against a mock. Azure's, Bedrock's and Grok's were not run.

**Test.** `test_a_providers_401_is_the_workers_error_however_it_is_worded`.
