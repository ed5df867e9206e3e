# The API chose HTTP/1.1

- **Found by** an independent test of the clients' proxies.
- **How it showed.** A proxy that offered both protocols got 502.
- **Cause.** Both listeners preferred HTTP/1.1.
- **Fix.** Each prefers the one that it speaks.
- **Test.** `tests/test_obstacles.py::test_the_api_prefers_http2`
- **Cost.** None.
