# Kafka's backlogs on further streams shut out `main`'s clients

- **Found by** an independent test of the clients.
- **How it showed.** Three bulk streams had full windows, and 64 librdkafka producers each. Every new client of `main` was refused for want of memory.
- **Cause.** Each stream's front end could take 576 MiB, all out of one budget of 1,312 MiB.
- **Fix.** The further streams share 768 MiB, of which none may hold more than three quarters.
- **Test.** `the_backlogs_of_further_streams_leave_room_for_mains_clients` in `crates/endpoint/src/kafka.rs`.
- **Cost.** Crowds on several further streams wait for memory sooner.
