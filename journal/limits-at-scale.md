# The limits, at full size

**The question.** Do the fixes at the limits hold at the loads that showed those bugs? The scripts need over a dozen free cores and up to 18 GB each, and gave no verdict on eight shared ones.
One machine of 32 cores answers that.
