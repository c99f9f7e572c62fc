"""Ids that only count the samples pair a reworded question, and no other one."""

import random
from itertools import product

import numpy as np
import pytest

from clippool.analysis.asked import KEY_SHIFT, Asked, are_other_questions
from clippool.model.samples import BEFORE_MEDIA, BEFORE_METADATA
from clippool.model.spec import Spec, key_of

SIZE, REWORDED = 60, "Think first, and give only the answer. "


def prose(seed, words):
    rng = random.Random(seed)
    return " ".join("".join(rng.choices("abcdefghij", k=6)) for _ in range(words)) + " "


PROMPTS = {
    "none": lambda at: "",
    "long": lambda at: prose("rules", 200),
    "examples for each subject": lambda at: prose(f"subject {at // 20}", 60),
}


def log(texts):
    return Asked(np.array([key_of(text) >> KEY_SHIFT for text in texts]), texts)


def job(texts):
    params = {
        "samples": f"{len(texts)}:{key_of(str(texts)):016x}",
        "questions": log(texts).described((), False),
    }
    return Asked.of_job(Spec(len(texts), 60, params=params))


def are_other(first, second):
    at = np.arange(min(first.keys.size, second.keys.size))
    return are_other_questions(first, second, (at, at))


@pytest.mark.parametrize("prompt", PROMPTS)
@pytest.mark.parametrize(
    ("questions", "is_other"),
    [
        (range(SIZE - 5), False),
        (range(100, 170), True),
        ([one for one in range(SIZE) if one != 50], True),
        ([one + 100 * (one % 3 == 0) for one in range(SIZE + 1)], True),
    ],
    ids=["fewer", "others", "one dropped", "a third replaced"],
)
def test_a_prompt_neither_hides_other_questions_nor_passes_for_them(prompt, questions, is_other):
    first, second = (
        [start + PROMPTS[prompt](at) + prose(one, 10) for at, one in enumerate(own)]
        for start, own in (("", range(SIZE)), (REWORDED, questions))
    )
    for a, b in product((log, job), repeat=2):
        assert are_other(a(first), b(second)) == is_other


WORDLESS = {
    "booleans": lambda at: " ".join(random.Random(at).choices(["True", "False", "and", "or", "not"], k=20)),
    "brackets": lambda at: " ".join(random.Random(at).choices("()[]<>", k=20)),
    "digits": lambda at: " ".join(random.Random(at).choices("1234", k=36)),
}


@pytest.mark.parametrize("text_of", WORDLESS.values(), ids=WORDLESS)
@pytest.mark.parametrize(
    ("questions", "is_other"),
    [
        (range(50), False),
        (range(300), False),
        (range(1000, 1070), True),
        ([one for one in range(200) if one != 50], True),
        ([one for one in range(200) if one != 150], True),
    ],
    ids=["fewer", "more", "others", "one dropped", "a late one dropped"],
)
def test_questions_with_no_words_of_their_own_are_told_apart(text_of, questions, is_other):
    first, second = (list(map(text_of, own)) for own in (range(200), questions))
    for a, b in product((log, job), repeat=2):
        assert are_other(a(first), b(second)) == is_other
    assert are_other(log(first), log([f"{REWORDED}{text} is" for text in second])) == is_other


@pytest.mark.parametrize(("size", "alike"), [(220, 2), (500, 3)])
@pytest.mark.parametrize("dropped", [None, 140])
def test_a_reworded_prompt_hides_no_drop_among_questions_that_come_in_twins(size, alike, dropped):
    first = [
        f"{prose(at // alike, 10)} {('Ann', 'Bob', 'Cy')[at % alike]}" + prose(at, alike - 2)
        for at in range(size)
    ]
    second = [REWORDED + text for at, text in enumerate(first) if at != dropped]
    for a, b in product((log, job), repeat=2):
        assert are_other(a(first), b(second)) == bool(dropped)


def test_a_question_is_known_beside_a_document_that_has_the_next_one():
    texts = [prose(at, 10) for at in range(SIZE + 1)]
    assert not are_other(log(texts), log([prose(at + 1, 60) + texts[at] for at in range(SIZE)]))


def test_logs_of_one_text_pair_only_with_the_same_pictures():
    first, same, other = (
        log([f"{text}{BEFORE_MEDIA}{at}" for at in pictures])
        for text, pictures in (("Count.", range(9)), ("How many?", range(9)), ("Count.", range(9, 18)))
    )
    assert (are_other(first, same), are_other(first, other)) == (False, True)


def test_a_log_that_has_only_the_start_of_a_late_question_pairs_with_its_job():
    texts = [prose(at, 400 if at == 150 else 10) for at in range(200)]
    assert not are_other(job(texts), log([text[:1000] for text in texts]))


def stored(texts, first_id=1):
    params = {"questions": log(texts).described((), False, is_log=True)}
    names = [str(first_id + at) for at in range(len(texts))]
    return Asked.of_job(Spec(len(texts), 60, params=params, shard_names=names))


def test_stored_logs_whose_texts_repeat_are_the_same_only_with_the_same_texts_and_ids():
    first, others = ([prose(start + at % 150, 10) for at in range(300)] for start in (0, 150))
    assert stored(first).is_surely(stored(first))
    for other in stored(others), stored(first, 301):
        assert not stored(first).is_surely(other) and stored(first).keys[-1] != other.keys[-1]


def test_stored_logs_whose_solver_wrote_their_metadata_are_not_of_other_questions():
    first, second = ([f"Go.{BEFORE_MEDIA}{BEFORE_METADATA}{run}{at}" for at in range(SIZE)] for run in "ab")
    assert not are_other(stored(first), stored(second))
