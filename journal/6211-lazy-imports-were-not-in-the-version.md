# Lazy imports, and files loaded by path, were not in the version

**Found by** an independent test of workers and connectors, run by a model (`runner-lazy-imports-not-in-version`, `runner-lm-eval-utils-mixes-graders`).

**How it showed.** A grader was mended and the workers restarted. Open jobs were final at 0.80, between graders of 0 and 1, and listed one version.

**Cause.** Only `import` statements were followed, and one relative import in a top-level module hid all later ones. A harness loads `utils.py` by its path.

**Fix.** [All of a project's files](6210-a-version-is-all-of-a-projects-files.md) are in the version, with lm-eval's `include_path`.

**Test.** `test_the_fingerprint_covers_the_projects_files_wherever_its_folder_is` in `tests/worker/parts/test_versions.py`.
