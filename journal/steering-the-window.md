# A window that follows a distant sender

Topic: Following PostgreSQL

## Problem

[The narrow window](sender-headroom.md) makes PostgreSQL's sender fill its packets, but only within 0.25 ms. Further off, a fixed one caps the stream. [At the peak](where-the-time-goes.md) the sender so made
45,500 packets a second of 154 bytes, and sent the large commit 195 ms late.

## Options

| option | verdict |
|---|---|
| A fixed buffer, sized by the round trip. | It failed before, since the trip grows under load. |
| Change `SO_RCVBUF` as it goes. | Not tried. A buffer that shrinks below what was offered can drop packets, and it ends the kernel's own tuning. |
| Set `TCP_WINDOW_CLAMP`, with an integral of the messages' age. | Tried. Congestion control delays messages too. The integral took that for its own doing, and opened the window to 1 MB, which TCP cannot take back. |
| **Set it to the sender's rate, times the least round trip and half of the age beyond the hold.** | Chosen. The messages' own times give the rate, even while they are held. |

In a model of the window, a gain of 5 on the age oscillated, and left 30 to 90% of the messages to leave alone. With a half it was 1 to 12%. A quarter doubled the delay where the true trip was 3.5 times the least.

## Measured

[Bare readers](transcribing-the-log.md#where-the-senders-time-goes) ran side by side at 20,000 tx/s, through a program that delayed each packet between two network namespaces. Each column is one run of 20 updates, on a quiet machine.
**That program added more than it was asked to:** every reader's median from sending to reading was 6.4 to 7.9 ms at 1 and 3 ms, and 14 to 15 at 10. We did not find out why. So the true trip was far over the one that the window was told,
as on a loaded network, and the times when read are too high for all.

| round trip asked for, and the sender's congestion control | 1 ms, BBR | 3 ms, BBR | 10 ms, BBR | 1 ms, Reno | 3 ms, Reno | 10 ms, Reno |
|---|--:|--:|--:|--:|--:|--:|
| **p99 when sent,** ms, before | 138 | 173 | 162 | 177 | 165 | 310 |
| steered | 17 | 11 | 8 | 11 | 6 | 11 |
| **p99 when read,** before | 144 | 182 | 181 | 190 | 191 | 344 |
| steered | 59 | 84 | 188 | 48 | 68 | 186 |
| steered to 0.7 of the trip | 41 | 37 | 141 | 40 | 94 | 142 |
| steered always, as when nobody waits | 52 | 70 | 464 | 50 | 67 | 131 |
| the physical log | 11 | 14 | 45 | 18 | 28 | 60 |
| the median when read: before, and steered always | 8, 24 | 9, 29 | 15, 55 | 9, 28 | 8, 28 | 16, 52 |
| the sender's cores: before, steered, always | .79, .67, .52 | .81, .65, .53 | .77, .60, .49 | .80, .65, .53 | .76, .61, .50 | .76, .60, .51 |
| thousands of packets a second, likewise | 83, 37, 1.9 | 85, 31, 1.9 | 86, 31, 2.5 | 87, 38, 5.3 | 87, 36, 6.6 | 87, 35, 8.0 |

The sender is early again at every distance. But most of its lateness comes back as a queue at 10 ms, and under BBR nothing is gained there. So at a distance it is [the physical log](transcribing-the-log.md) that shortens the p99,
and steering mainly spares the primary a third of the sender's core and over 90% of its packets. 0.7 was better in five of six runs, and in the model it tripled the median wait at 10 ms. We left it at 1 until a real network decides.

**What it costs.** A commit that is left to the logical stream, after a second without one, waits for that queue: 15 to 40 ms more at the median here.

Not run: real machines, CUBIC, TLS, kernels before 7, and the benchmark from commit to client.
