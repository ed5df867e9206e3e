# Calls held memory that nothing counted, or that they no longer used

| Found by | How it showed | Cause | Fix |
|---|---|---|---|
| An independent test of the clients | Each cancelled reflection call left 11.5 KiB for good. It needs no right. | Reflection reads its requests in a task of its own, which nobody told of the call's end. | The end of a call ends its reader. |
| Reading | A `Read` whose request had over 4 KiB held 768 KiB of the room for long requests. | That room went back only with the call. | It goes back with gRPC's decoder. |
| Reading | A call that was refused for want of memory could have a window of frames queued. | Nothing took them from HTTP/2 any more. | They are dropped as they come. |

Each has a test in `endpoint/src/service/requests.rs`. No cost is known.
