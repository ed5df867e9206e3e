# A proxy's OK passed for the end of the stream

- **Found by** an independent test of the documented limits.
- **How it showed.** Both readers ended well with 0 of 10 messages.
- **Cause.** They demanded the trailer only if a header had promised it.
- **Fix.** An end always needs its position. The receiver also sends that as a last response, which no proxy hides.
- **Test.** `tests/test_obstacles.py::test_status_ok_without_a_position_is_no_end`
- **Cost.** Two fields.
