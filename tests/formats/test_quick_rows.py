import random

from clippool.formats.readers import delimited
from clippool.formats.rules import Rules


def test_a_text_with_no_quotes_splits_as_the_csv_module_reads_it():
    rng, quick = random.Random(0), 0
    for _ in range(3000):
        separator, end = rng.choice(",;\t|"), rng.choice(["\n", "\r\n", "\r"])
        names = rng.choice([["score"], ["task", "score"], ["score", "note", "task"]])
        odd = ["", " 1", "1 ", "score", "task", "```", "\t", "\x0c", "\u2028", "\0", "\n", separator, '"']
        rows = [[rng.choice(odd if rng.random() < 0.2 else "01") for _ in names] for _ in range(3)]
        text = rng.choice(["", f"A title{end}"]) + "".join(
            separator.join(row) + end for row in [names, *rows]
        )
        header, notes = delimited._find_header(text, Rules()), []
        if header.key is not None and (found := delimited._split_rows(text, header, header.key)):
            assert (found, notes) == (delimited._read_rows(text, header, header.key, notes), []), text
            quick += 1
    assert quick > 500
