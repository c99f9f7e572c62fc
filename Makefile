# Each target first sets up .venv. It needs a C compiler and Python 3.11 or later: make test PYTHON=python3.12
PYTHON ?= python3
VENV ?= .venv
BIN := $(VENV)/bin
INSTALL := pip install --quiet --disable-pip-version-check
BUILD_INPUTS := pyproject.toml $(wildcard setup.py) $(shell find src -name '*.[ch]')
CORES := $(shell $(PYTHON) -c "import os; print(len(os.sched_getaffinity(0)))")
share = $(shell $(PYTHON) -c "print(max($(CORES) * $(1) // 8, 2))")
# Tests run in pools. One that starts a cluster needs several cores at times, and mostly waits.
# One that only computes takes whatever time those leave. With few cores it would starve, so the pools take turns.
# The few that install the package reach its dependencies' index, so only the others run under $(OFFLINE).
OFFLINE ?=
TEST_PROCESSES ?= $(call share,3)
COMPUTE_PROCESSES ?= $(call share,5)
POOLS_AT_ONCE := $(shell $(PYTHON) -c "print(3 if $(CORES) >= 16 else 1)")
PYTEST_OPTIONS := --dist loadgroup --no-loadscope-reorder -ra $(MORE_OPTIONS)

# Tests start thousands of processes, and numpy would start a thread for each core in every one.
quick test-clusters test-compute test-installs test-floors: export OPENBLAS_NUM_THREADS = 1

.PHONY: demo quick test test-clusters test-compute test-installs test-floors lint bytecode

demo: $(VENV)/installed
	$(BIN)/clippool demo

quick: bytecode
	$(BIN)/pytest -n $(COMPUTE_PROCESSES) $(PYTEST_OPTIONS) --quick

test: bytecode
	@$(MAKE) --no-print-directory --keep-going --jobs $(POOLS_AT_ONCE) --output-sync=$(if $(filter 1,$(POOLS_AT_ONCE)),none,target) \
		test-clusters test-compute test-installs

test-clusters: bytecode
	$(OFFLINE) $(BIN)/pytest -n $(TEST_PROCESSES) $(PYTEST_OPTIONS) --pool clusters --ignore tests/test_packaging.py

# These wait for a core for much of their time, so they have longer before they are taken to hang.
test-compute: bytecode
	$(OFFLINE) nice -n 19 $(BIN)/pytest -n $(COMPUTE_PROCESSES) $(PYTEST_OPTIONS) --pool compute --timeout 1500

test-installs: bytecode
	$(BIN)/pytest -n 1 $(PYTEST_OPTIONS) tests/test_packaging.py

# Where PYTHONDONTWRITEBYTECODE is set, each of those processes would otherwise compile the source again.
bytecode: $(VENV)/installed-dev
	@$(BIN)/python -m compileall -q src

# Each dependency at the least version that pyproject.toml allows, in an environment of its own.
FLOORS := build/floors
FLOOR_TESTS := tests/storage tests/protocol tests/coding tests/test_http_api.py tests/cli/test_job_verbs.py \
	tests/migration/test_fixtures.py
test-floors: $(FLOORS)/installed
	$(OFFLINE) $(FLOORS)/bin/pytest -n $(call share,1) $(PYTEST_OPTIONS) $(FLOOR_TESTS)

$(FLOORS)/pins.txt: pyproject.toml
	$(PYTHON) -m venv $(FLOORS)
	$(PYTHON) -c 'import tomllib; print(*tomllib.load(open("pyproject.toml", "rb"))["project"]["dependencies"], sep="\n")' \
		| sed 's/>=/==/' >$@.new
	$(FLOORS)/bin/$(INSTALL) --requirement $@.new hypothesis pytest pytest-timeout pytest-xdist
	$(FLOORS)/bin/python -c 'import google_crc32c; assert google_crc32c.implementation == "c"'
	@mv $@.new $@

# Each environment builds the C modules in the same place, so never while the other builds or uses them.
$(FLOORS)/installed: $(BUILD_INPUTS) $(FLOORS)/pins.txt | $(VENV)/installed-dev
	$(FLOORS)/bin/$(INSTALL) --no-deps --editable .
	@touch $@

lint: $(VENV)/installed-dev
	$(BIN)/ruff check .
	$(BIN)/ruff format --check .
	$(BIN)/mypy
	$(BIN)/lint-imports

$(BIN)/pip:
	@$(PYTHON) -c 'import sys; sys.exit("clippool needs Python 3.11 or later: set PYTHON" if sys.version_info < (3, 11) else 0)'
	$(PYTHON) -m venv $(VENV)

$(VENV)/installed: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/$(INSTALL) --editable .
	@touch $@

$(VENV)/installed-dev: $(BUILD_INPUTS) | $(BIN)/pip
	$(BIN)/$(INSTALL) --no-compile --editable '.[dev]'
	@$(BIN)/python -W ignore -m compileall -qq -j 0 $(VENV)/lib || true # on all cores. A few packages ship files that cannot compile
	@touch $@ $(VENV)/installed
