"""A run that shows the model something else, or scores it otherwise, does not carry on a job."""

import inspect_ai
import pytest
from inspect_ai import Epochs, Task
from inspect_ai.dataset import Sample
from inspect_ai.model import ChatMessageUser, ContentImage, ContentText
from inspect_ai.scorer import match, mean_score, value_to_float
from inspect_ai.solver import prompt_template

import clippool.inspect
from tests.formats.test_same_run import calls, failing, says_yes


def make(picture="AAAA", hint="a", note="a", partial="P", **arguments):
    @inspect_ai.task
    def pictured(max_retries=1, eos_token=".", hf_token="one"):
        def sample(at):
            parts = [ContentText(text=f"q{at}"), ContentImage(image=f"data:image/png;base64,{picture}")]
            return Sample(
                [ChatMessageUser(content=parts)], target="yes", metadata={"hint": hint, "note": note}
            )

        return Task(
            list(map(sample, range(4))),
            solver=[prompt_template("{prompt} {hint}"), says_yes()],
            scorer=match(),
            epochs=Epochs(1, mean_score(value_to_float(partial=partial))),
        )

    return pictured(**arguments)


@pytest.mark.parametrize(
    "other", [{"picture": "BBBB"}, {"hint": "b"}, {"partial": "N"}, {"max_retries": 5}, {"eos_token": "!"}]
)
def test_only_the_same_run_carries_on(options, client, name, other):
    calls.clear()
    failing.add(3)
    clippool.inspect.run(make(), name, client=client, max_samples=1, **options)
    failing.clear()
    with pytest.raises(clippool.Conflict, match="differs in params"):
        clippool.inspect.run(make(**other), name, client=client, **options)
    job = clippool.inspect.run(make(note="b", hf_token="two"), name, client=client, **options)
    assert job.result(timeout=60).estimate == 1
