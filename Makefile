# Each target first sets up .venv. It needs a C compiler and Python 3.11 or later: make test PYTHON=python3.12
PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
BUILD_INPUTS := pyproject.toml $(wildcard setup.py src/clippool/*/*.[ch])
# Each test process may start a cluster of its own, so some cores are left for the nodes.
TEST_PROCESSES ?= $(shell $(PYTHON) -c "import os; print(max(len(os.sched_getaffinity(0)) * 3 // 8, 2))")
PYTEST_OPTIONS := -n $(TEST_PROCESSES) --dist loadgroup --no-loadscope-reorder -ra $(MORE_OPTIONS)

# Tests start thousands of processes, and numpy would start a thread for each core in every one.
quick test test-floors: export OPENBLAS_NUM_THREADS = 1

.PHONY: demo quick test test-floors lint bytecode

demo: $(VENV)/installed
	$(BIN)/clippool demo

quick: bytecode
	$(BIN)/pytest $(PYTEST_OPTIONS) --quick

test: bytecode
	$(BIN)/pytest $(PYTEST_OPTIONS)

# Where PYTHONDONTWRITEBYTECODE is set, each of those processes would otherwise compile the source again.
bytecode: $(VENV)/installed-dev
	@$(BIN)/python -m compileall -q src

# Each dependency at the least version that pyproject.toml allows, in an environment of its own.
FLOORS := build/floors
FLOOR_TESTS := tests/storage tests/protocol tests/coding tests/test_http_api.py tests/cli/test_job_verbs.py \
	tests/migration/test_fixtures.py
test-floors:
	$(PYTHON) -m venv $(FLOORS)
	$(PYTHON) -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], sep="\n")' \
		| sed 's/>=/==/' >$(FLOORS)/pins.txt
	$(FLOORS)/bin/pip install --quiet --disable-pip-version-check --requirement $(FLOORS)/pins.txt \
		--editable . hypothesis pytest pytest-timeout pytest-xdist
	$(FLOORS)/bin/python -c 'import google_crc32c; assert google_crc32c.implementation == "c"'
	$(FLOORS)/bin/pytest $(PYTEST_OPTIONS) $(FLOOR_TESTS)

lint: $(VENV)/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit("clippool needs Python 3.11 or later: set PYTHON" if sys.version_info < (3, 11) else 0)'
	$(PYTHON) -m venv $(VENV)

$(VENV)/installed: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable .
	@touch $@

$(VENV)/installed-dev: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/pip install --quiet --disable-pip-version-check --editable '.[dev]'
	@touch $@ $(VENV)/installed
