# One slow clock revived an expired token

Found by a model that had not written the code, testing tokens. With one voter down, the other two restarted, and one had a clock 10 minutes behind. Both accepted a token that had expired.

Of two clocks the estimator took the earlier, and the authorizer used that time although it was not established. Taking the later would refuse valid tokens with 401, after which Git erases them.
Two clocks that disagree give only a range. A token that expires after the range is accepted, one that expired before it gets 401, and one in between gets 503 until a third clock decides.

The same preference for the earlier value was in three other places:

| Place | Now |
|---|---|
| An even number of voters, all answering, established the earlier middle clock | The two middle clocks must agree |
| With one voter down, an established time followed a drifting clock, or moved to a slow one after a day | It takes the middle clock that is nearer to it |
| Of two voters' estimates, a restarted node took the earlier | It takes the later, since an estimate errs only by standing still |

Cost: in that situation, a clock that is a year ahead makes every token of a shorter lifetime get 503. The nodes cannot tell which clock is wrong.

Tests: the case `one-slow-clock-revives-expired-token`, and `ClockEstimatorTest`.
