# A stray quote in a TSV swallowed rows

**Found by** an independent test of files and connectors, run by a model: `files3-tsv-quote-swallows-rows`.

**How it showed.** Four of ten rows vanished with no note, between an answer that began with a quote and one that ended with one.

**Cause.** Quotes were read as in CSV. Some programs write TSV so, and others quote nothing.

**Fix.** A row that spans lines is refused as ambiguous if each of those lines is a whole row. Commas are common in text, so CSV is read as before.

**Test:** `tests/formats/test_parts.py`.
