//! The package's exceptions, for the Rust client's errors.

use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, Python, import_exception};
use scree_api::ProducerError;
use tonic::{Code, Status};

import_exception!(scree._errors, Displaced);
import_exception!(scree._errors, Error);
import_exception!(scree._errors, Refused);
import_exception!(scree._errors, Unreachable);

/// Or each would be imported at its first use, which may be while Python exits.
pub fn import(py: Python) {
    py.get_type::<Displaced>();
    py.get_type::<Error>();
    py.get_type::<Refused>();
    py.get_type::<Unreachable>();
}

pub fn of_status(status: Status) -> PyErr {
    let arguments = (name(status.code()), scree_api::reason(&status).to_owned());
    if scree_api::is_fenced(&status) { Displaced::new_err(arguments) } else { Refused::new_err(arguments) }
}

pub fn of_producer(error: ProducerError) -> PyErr {
    use ProducerError::*;
    match error {
        PayloadTooLarge(_) | AttributesTooLarge(_) => PyValueError::new_err(error.to_string()),
        Refused(code, words) => of_status(Status::new(code, words)),
        Conflict(words) => of_status(Status::already_exists(words)),
        Forgotten(words) => of_status(Status::not_found(words)),
        ExceedsWindow(words) => self::Refused::new_err(("TOO_LARGE", words)),
        Unverifiable(words) => self::Refused::new_err(("UNVERIFIABLE", words)),
        NameUsed { .. } | SavedWentBack { .. } | BadAnswer => Error::new_err(error.to_string()),
        Stopped => Error::new_err("the producer has stopped"),
    }
}

pub fn malformed(error: prost::DecodeError) -> PyErr {
    PyValueError::new_err(error.to_string())
}

/// As gRPC spells it, such as `NOT_FOUND`.
fn name(code: Code) -> String {
    let mut name = String::new();
    for letter in format!("{code:?}").chars() {
        if letter.is_uppercase() && !name.is_empty() {
            name.push('_');
        }
        name.push(letter.to_ascii_uppercase());
    }
    name
}
