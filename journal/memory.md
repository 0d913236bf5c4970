# A replica's memory

## Connections

Server side of 500 loopback connections, on a 2-core machine:

| transport | kB after the handshake | kB after exchanges of 40 and 60 kB | µs per exchange of 1.5 kB | µs per large exchange |
| --- | --- | --- | --- | --- |
| uvloop's TLS | 46 | 182 | 44, 45 | 200, 206 |
| OpenSSL on the socket (chosen) | 34 | 34 | 49, 45 | 179, 160 |
