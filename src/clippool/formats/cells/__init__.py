"""What a table's headings and cells say: numbers, shards' names, and which rows are chosen."""
