# A keyless upload that lost its room was hung up on, with no answer

- **Found by** the test suite on a busy machine: `RoomTest` of the server failed once with "Broken pipe".
- **Cause.** An upload is told to give way by a task on its own thread. If it ended or was refused before that task ran,
  the task took it for a client that does not read its answer, and closed the connection.
- **Fix.** Only a connection whose answer lies unread is closed, whether it is so then or later.
- **Cost.** None.
- **Test.** `HttpConnectionTest.anUploadThatLosesItsRoomJustAsItEndsIsAnswered`.
