"""Keeps a program from hanging as it exits.

Python stops gRPC's threads wherever they are, which may be with a call's lock held. It then frees what is left, and a
call takes that lock as it is freed. So the calls that are left by then are never freed.
"""

import atexit
import ctypes
import weakref
from typing import TypeVar

_Call = TypeVar("_Call")
_calls: set[weakref.ref[object]] = set()


def spare_at_exit(call: _Call) -> _Call:
    _calls.add(weakref.ref(call, _calls.discard))
    return call


@atexit.register
def _leak_calls() -> None:
    ctypes.pythonapi.Py_IncRef(ctypes.py_object([call() for call in _calls.copy()]))
