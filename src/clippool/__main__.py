"""`python -m clippool`, which is the same as the `clippool` command."""

from clippool.cli import main

main()
