"""Runs a function on stand-ins for its arguments, and lists the calls that it makes. See `fused.py`.

A `Traced` holds a real value and the number of a register. Whatever is done to it is done to the value, and
noted as a step. The function sees a value only through a step whose outcome a replay checks, such as
`if x > 0`. Functions of this package are entered, and any other call is one step.
"""

import builtins
import logging
import math
import operator
import threading
from collections.abc import Callable, Iterator
from functools import cache, partial, reduce
from types import FunctionType, MethodDescriptorType, ModuleType
from typing import Any

import numpy as np

from clippool.pooling._replay import tuple_of

SOMETHING, NOTHING, YES, NO = range(4)  # a step's outcome: not None, None, True or False

_BINARY = "add", "sub", "mul", "truediv", "floordiv", "mod", "pow", "and_", "or_", "xor", "rshift"
_OTHERS = "lt", "le", "gt", "ge", "eq", "ne", "neg", "abs", "invert", "getitem", "setitem"
_BUILTINS = abs, bool, float, frozenset, id, int, len, max, min, round, set, sorted
_CONSTANTS = {bool, int, float, str, type, type(None), type(...)}
_OF_NUMPY: tuple[Any, ...] = (
    *(
        np.absolute,
        np.square,
        np.sqrt,
        np.rint,
        np.maximum,
        np.minimum,
        np.where,
        np.append,
        np.bincount,
        np.ones,
        np.full,
    ),
    *(
        getattr(np.ndarray, name)
        for name in ("any", "all", "max", "argmax", "take", "repeat", "copy", "cumsum", "searchsorted")
    ),
    *[np.count_nonzero] * isinstance(np.count_nonzero([1]), np.int64),  # before 2.3 it gives Python's int
)
# The calls that `_passes.h` may have a loop for, by that loop's name.
_PASSES: dict[Any, str] = {
    **{getattr(operator, name): name for name in (*_BINARY, *_OTHERS, "truth")},
    **{one: one.__name__ for one in (*_BUILTINS, math.sqrt)},
    **{one: f"np_{one.__name__}" for one in _OF_NUMPY},
    np.maximum.at: "np_maximum_at",
    np.add.reduce: "np_add_reduce",
    np.add.reduceat: "np_add_reduceat",
    np.maximum.reduceat: "np_maximum_reduceat",
}

Step = tuple[Any, ...]
logger = logging.getLogger(__name__)
_thread = threading.local()


class _Recording:
    def __init__(self, arguments: int) -> None:
        self.steps: list[Step] = []
        self.registers, self.free = arguments, list[int]()
        self.attributes: dict[
            tuple[int, str], tuple[Traced, Any]
        ] = {}  # that were read, and cannot have changed

    def call(
        self, call: Any, arguments: tuple[Any, ...], names: tuple[str, ...] = (), asks: Any = None
    ) -> Any:
        """Makes the call, and notes it. `names` are those of the last arguments.

        A call that `asks` about something is a check, and gives its real answer.
        """
        sources, constants, values, held = [], list[Any](), [], []
        for one in arguments:
            if type(one) is not Traced and type(one) not in _CONSTANTS:
                held.append(one := self._operand(one))
            if type(one) is Traced:
                sources.append(one._register)
                constants.append(None)
                values.append(one._value)
            else:
                sources.append(-1)
                constants.append(one := one._value if type(one) is Global else one)
                values.append(one)
        if names:
            found = call(*values[: -len(names)], **dict(zip(names, values[-len(names) :], strict=True)))
        else:
            found = call(*values)
        if call is setattr or call is operator.call or type(call) is FunctionType:
            self.attributes.clear()
        if not self.free:
            self.free.append(self.registers)
            self.registers += 1
        outcome = (YES if found else NO) if asks else NOTHING if found is None else SOMETHING
        key = hash((call, asks, outcome, target := self.free.pop(), *sources))
        self.steps.append((key, call, _PASSES.get(call, ""), sources, constants, names, target, outcome))
        if outcome == SOMETHING:
            return _traced(found, target, self)
        self.free.append(target)
        return found

    def _operand(self, one: Any) -> Any:
        """A container is built again by each replay."""
        if type(one) is Global:
            return one
        if type(one) is slice:
            return self.call(slice, (one.start, one.stop, one.step))
        if type(one) is dict:
            return self.call(dict, (tuple(one.items()),))
        if not isinstance(one, tuple | list | set | Iterator):
            raise TypeError(f"a {type(one).__name__} cannot be recorded")
        items = self.call(tuple_of, tuple(one))
        if isinstance(one, list | set):
            return self.call(type(one), (items,))
        return self.call(tuple.__new__, (type(one), items)) if hasattr(one, "_fields") else items


def _call(call: Any, /, *arguments: Any, **named: Any) -> Any:
    return _thread.recording.call(call, (*arguments, *named.values()), tuple(named))


class _StandIn:
    """Has every operator, as set below."""

    __slots__ = ("_value",)
    __array_ufunc__ = None  # so numpy leaves its operators to ours
    __hash__ = None  # type: ignore[assignment]
    _value: Any

    def __repr__(self) -> str:
        raise TypeError("text cannot be recorded")

    def __bool__(self) -> bool:
        return _thread.recording.call(operator.truth, (self,), (), True)

    def __contains__(self, item: Any) -> bool:
        return bool(_call(operator.contains, self, item))

    def __index__(self) -> int:
        whole = _call(operator.index, self)
        _thread.recording.call(operator.eq, (whole, whole._value), (), str(whole._value))
        return whole._value

    def __iter__(self) -> Iterator[Any]:
        items = _call(tuple, self)
        return iter([items[at] for at in range(_call(len, items))])


class Global(_StandIn):
    """A module, a table or a callable that the function names. It is the same in every run."""

    __slots__ = ()

    def __init__(self, value: Any) -> None:
        self._value = value

    def __getattr__(self, name: str) -> Any:
        return _stand_in_for(getattr(self._value, name))

    def __call__(self, *arguments: Any, **named: Any) -> Any:
        if _only_holds(self._value):
            return self._value(*arguments, **named)
        return _thread.recording.call(self._value, (*arguments, *named.values()), tuple(named))


class Traced(_StandIn):
    __slots__ = ("_recording", "_register")
    _recording: _Recording
    _register: int

    def __del__(self) -> None:
        self._recording.free.append(self._register)

    def _type(self) -> type:
        kind, recording = type(self._value), self._recording
        if (key := (self._register, "__class__")) not in recording.attributes:
            recording.call(operator.is_, (recording.call(type, (self,)), Global(kind)), (), kind)
            recording.attributes[key] = self, kind
        return kind

    def __getattr__(self, name: str) -> Any:
        if known := self._recording.attributes.get((self._register, name)):
            return known[1]
        declared: type = type(getattr(type(self._value), name, None))
        if declared in (FunctionType, MethodDescriptorType):
            method = getattr(self._type(), name)
            return partial(_entered(method) if _is_entered(method) else Global(method), self)
        found = self._recording.call(getattr, (self, name))
        if declared is not property:
            self._recording.attributes[self._register, name] = self, found
        return found

    def __setattr__(self, name: str, value: Any) -> None:
        self._recording.call(setattr, (self, name, value))

    def __call__(self, *arguments: Any, **named: Any) -> Any:
        if self._value not in _PASSES:
            return _call(operator.call, self, *arguments, **named)
        self._recording.call(operator.is_, (self, Global(self._value)), (), self._value)
        return _call(self._value, *arguments, **named)


def _traced(value: Any, register: int, recording: _Recording) -> Traced:
    found = Traced()
    _set_value(found, value)
    _set_register(found, register)
    _set_recording(found, recording)
    return found


_set_value, _set_register, _set_recording = (
    getattr(Traced, slot).__set__ for slot in ("_value", "_register", "_recording")
)


def _define_operator(name: str) -> None:
    call, short = getattr(operator, name), name.rstrip("_")

    def in_place(self: Traced, other: Any) -> Any:
        is_number = _isinstance(self, int | float)
        return _call(call if is_number else getattr(operator, f"i{short}"), self, other)

    setattr(_StandIn, f"__{short}__", lambda *operands: _thread.recording.call(call, operands))
    if name in _BINARY:
        setattr(_StandIn, f"__r{short}__", lambda *operands: _thread.recording.call(call, operands[::-1]))
        setattr(Traced, f"__i{short}__", in_place)


for _name in (*_BINARY, *_OTHERS):
    _define_operator(_name)


def _isinstance(value: Any, kind: Any) -> bool:
    """By way of its type, for which a replay need make no object."""
    kinds = _call(type, value), kind if type(kind) is Global else Global(kind)
    return _thread.recording.call(issubclass, kinds, (), True)


@cache
def _only_holds(kind: Any) -> bool:
    """A named tuple with no methods of its own can hold stand-ins."""
    own = (one for name, one in vars(kind).items() if name[0] != "_") if hasattr(kind, "_fields") else None
    return own is not None and not any(isinstance(one, FunctionType | property) for one in own)


def _is_entered(value: Any) -> bool:
    """A function that is fused or cached is one step."""
    return type(value) is FunctionType and value.__module__.startswith("clippool.") and not vars(value)


def _stand_in_for(value: Any) -> Any:
    """What the function sees in place of a global."""
    if _is_entered(value):
        return lambda *arguments, **named: _entered(value)(*arguments, **named)
    is_wrapped = isinstance(value, ModuleType | np.ndarray) or (
        callable(value) and value not in (partial, reduce)
    )
    return Global(value) if is_wrapped else value


_STAND_IN_BUILTINS = (
    vars(builtins) | {one.__name__: Global(one) for one in _BUILTINS} | {"isinstance": _isinstance}
)
_globals_by_module: dict[str, dict[str, Any]] = {}


@cache
def _entered(function: Any) -> Callable[..., Any]:
    """A copy of the function that sees stand-ins for its globals."""
    if not (seen := _globals_by_module.get(function.__module__)):
        seen = {name: _stand_in_for(value) for name, value in function.__globals__.copy().items()}
        seen = _globals_by_module[function.__module__] = seen | {"__builtins__": _STAND_IN_BUILTINS}
    copy = FunctionType(function.__code__.replace(), seen, None, function.__defaults__, function.__closure__)
    copy.__kwdefaults__ = function.__kwdefaults__
    return copy


def record(function: Callable[..., Any], arguments: tuple[Any, ...]) -> tuple[Any, list[Step]]:
    """The function's result, and its steps. There are none if it did something that cannot be recorded."""
    outer, _thread.recording = getattr(_thread, "recording", None), (recording := _Recording(len(arguments)))
    try:
        given = [_traced(one, at, recording) for at, one in enumerate(arguments)]
        seen = [None if recording.call(operator.is_, (one, None), (), True) else one for one in given]
        found = recording.call(operator.getitem, ((_entered(function)(*seen),), 0))
        return None if found is None else found._value, recording.steps
    except Exception as error:
        why = repr(error)
    finally:
        _thread.recording = outer
        recording.attributes.clear()
    found = function(*arguments)  # which raises if the fault was not the recording's
    logger.info("%s runs unfused: %s", function.__qualname__, why)
    return found, []
