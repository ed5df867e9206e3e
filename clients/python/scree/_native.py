"""In a checkout, this puts the library that Cargo has built last in its own place. An installed package has the library
instead of this file."""

import os
import sys
from importlib.machinery import ExtensionFileLoader
from importlib.util import module_from_spec, spec_from_loader
from pathlib import Path

root = Path(__file__).resolve().parent.parent.parent.parent
target = root / os.environ.get("CARGO_TARGET_DIR", "target")
libraries = list(target.glob("*/libscree_python.so"))
if not libraries:
    raise ImportError(f"the client is not built yet: run `cargo build` or `cargo build --release` in {root}")
loader = ExtensionFileLoader(__name__, str(max(libraries, key=os.path.getmtime)))
sys.modules[__name__] = module_from_spec(spec_from_loader(__name__, loader))
loader.exec_module(sys.modules[__name__])
