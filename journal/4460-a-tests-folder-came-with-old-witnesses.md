# A test's folder came with an earlier test's witnesses

**Found by** a CI run, which failed `test_a_member_of_three_asks_again_for_a_start_that_it_lacks`: its new node already knew the start that it was to ask for.

**Cause.** A node keeps its witnesses in `/dev/shm`, under its data folder's path. pytest deletes a passed test's folder, and gives the same path to the next case of that test, or to the same test in the next run.
So the test read what it had itself written in an earlier run on that machine. Running it twice with one `--basetemp` fails the second time.
Any test that builds a node's parts without `LocalCluster`, or whose run was killed, left such notes. A process also keeps one `Certificates` for each path.

**Fix.** Every temporary folder of the tests has a random name, in `tests/conftest.py`. The product is right: a witness must outlast its folder.
