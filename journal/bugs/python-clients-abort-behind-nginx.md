# Python clients aborted behind nginx

- **Found by** an independent test of the clients.
- **How it showed.** Two to four of 12 programs died within 90 s of an outage, in an assertion of grpcio.
- **Cause.** grpcio fails at a small share of a proxy's error pages, and the client drew 40 a second.
- **Fix.** The pause between tries grows to 1 s. That makes the abort about twenty times rarer, and does not rule it out.
- **Test.** None, since it is a matter of chance. All 12 programs outlasted the original case.
- **Cost.** Up to 1 s more after a long outage.
- **Tried since.** With grpcio 1.86.1, about 200,000 bare calls of four kinds, and 44,000 tries of the library without its pause,
  drew nginx's error page and no abort. So no kind of call could be singled out and avoided, and the trigger is unknown. The client
  cannot learn that the endpoint is back without a call that may draw that page.
  Later, twelve programs that called every 50 ms outlasted 90 s on three busy cores.
- **Mended for good** by [building the client on the Rust one](../python-on-rust.md), which has no grpcio. The pause is 50 ms again.
  `test_python_clients_outlast_thousands_of_nginxs_error_pages` in `tests/test_proxies.py` replaces the script.
